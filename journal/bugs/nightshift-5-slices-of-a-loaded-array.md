# nightshift-5: The slices of a loaded value no longer share their array's memory

A tester of the operator's tools found it at 0b8efb89. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A bump to a slice of a loaded curve missed the curve, and gave 10 for 15.

**The cause.** A standard pickle copies each view.

**The fix.** Arrays that share memory are written as views of one array, by the code that does so for arguments. The pickle names only NumPy.

**The test.** Run `pytest tests/resuming -k slice_of_a_loaded_array`.
