# oncall-20: A date in the definition of a model is not compared

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**How it showed.** A run had two dates, where the date was a default of a msgspec struct or of an inner pydantic model, or was read by a validator in
`Annotated`.

**The cause.** The walk read only the defaults of a pydantic model's own fields.

**The fix.** It now follows the types and the metadata of those fields, and the types and defaults of a struct.

**The test.** Run `pytest tests/resuming/test_restarts_after_midnight.py -k defaults_of_a_model`.
