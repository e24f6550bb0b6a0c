# lastlook-2: A method named `reload` switches off the check of first imports (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 2f5a4d29. 0.2.0 and 0b8efb89 are right. Its kind is "wrong answer" (model-labelled).

**How it showed.** Three tasks set a variable and imported a module that reads it. They gave 1, 2 and 3, where one process gives 1, 1 and 1.

**The cause.** `first_imports._may_import_anew` now reads methods too, and takes any name `reload` for `importlib`'s.

**The fix.** Count that name only if the code also names `importlib`, or a global that is that module or its `reload`.

**The test.** See `test_a_method_named_reload_imports_nothing_afresh`.
