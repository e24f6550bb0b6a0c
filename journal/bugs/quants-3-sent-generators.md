# quants-3: `tenure.send` of a generator gives every task the same numbers (open)

A tester of clients and connectors found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** Twelve tasks drew one number, with no error.

**The cause.** `send` gives each task the value as it is at the call, as an argument does.

**A fix.** None was built. `test_each_task_has_a_sent_value_as_it_is_at_the_call` pins this for a generator, and programs may rely on it for common random numbers.

**The test.** Run `pytest tests -k tasks_do_not_repeat_each_others_draws`.
