# quants-3: `tenure.send` of a generator gives every task the same numbers (open)

A tester of clients and connectors found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** Twelve tasks drew one number, with no error.

**The cause.** `send` gives each task the value as it is at the call, as an argument does.

**Why no fix exists.** The manual of 0.2.0 offers `send` as the way to give each task a generator as it is at the call, and `test_each_task_has_a_sent_value_as_it_is_at_the_call` pins that. A job that prices each bump with common random numbers makes the very calls that this bug's program makes, and only the user's intent differs. So an error or other numbers for one would break the other.

**The test.** Run `pytest tests -k tasks_do_not_repeat_each_others_draws`.
