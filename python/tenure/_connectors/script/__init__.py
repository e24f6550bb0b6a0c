"""A copy of a script's state in each of a pool's workers, which lasts from call to call.

A script's functions and classes are pickled by value, so ordinarily each call would come with new copies of
them and of all that they refer to. Here each is made once in a worker, as are its namespace and its closure's
cells. These are the *holders*, and each has *variables*: globals, attributes, defaults or contents.

The value of a variable is pickled once, as a *piece*. An object that an earlier piece has is pickled as a
reference to it, so that it is one object in the worker too, by whichever name it is reached. A call carries
every variable that it can reach, and a worker loads only the pieces that are new to it.

- `caller` keeps track of what a pool has sent, and `variables` lists what each holder has.
- `picklers` makes the pieces and the calls, and `parcels` has the form in which they travel.
- `item_variables` notices a change to what the unread items of an `imap` may use.
- `worker` is a worker's copy. It says what happens when both sides change a variable.
"""
