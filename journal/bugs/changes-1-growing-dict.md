# changes-1: A checkpoint reads all of a dict that has gained one item (open)

A developer of saved runs measured it. It is a cost in speed (model-labelled), and a regression.

**How it showed.** 3,000 names that each store a number in one dict took 8.9 and 11.5 s of the driver's own thread in two runs on a busy machine, and 0.3 s in 0.2.0. The cost grows with the
square of the number of names.

**Why it stays.** 0.2.0 read a variable once, and so missed changes in place (known-16). A watch says that a dict has changed, but not where, and
Python 3.11 keeps no record of that. So each item must be looked at again. That is the price of a right answer. Native code could make each look
cheaper. That was not tried.

**A way round it.** Fill the dict outside the function, and pass the function only the items that it needs.

**The test.** Run `pytest tests/resuming/test_costs_of_checkpoints.py --runxfail -k whole_dict`.
