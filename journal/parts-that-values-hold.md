# Views, parts of modules, and the order of a set

Three wrong answers had one cause: a pickle made a copy where a fork has the same object.

## A view of a global array (names-1)

`shared_parts` compared objects, and a view is another object than its array. A path may now end in a step that makes the view again over the task's own array.
That needs the view to lie inside an array whose copy has the same layout. Raising for any other would refuse programs that only read, such as a window that overlaps a training set.
So such an array stays a read-only copy, and the task raises only if it changes the global.

## An object of a module (draws-1)

Rule 3 now covers modules: a value that holds a part of a variable which its own code mentions holds the worker's own (`module_parts`).

| Option | Outcome |
|---|---|
| Join every object that any module has | Rejected on paper. Passing a module's table as an argument is the usual remedy for a `StateError`, and must not import the module. Every argument would also need a walk. |
| Watch the module's variables for changes, as `versions` does for the script's | Rejected on paper. A large frame would be checked twice at each call. |
| **Only the variables that the value's classes and functions mention** | Most classes mention none, and cost one look-up. |

An argument is loaded only with the modules of its call, so it is joined at once. A stored value has the digest of its part, and a worker compares that once.

**The steps are no part of a result's digest.** Which parts a module has depends on its caches, so a rebuild in another worker would have been refused. The digest is taken from the pickle without them.

The list of a variable's objects is kept until the next snapshot or import. So a `put` that follows a change to the variable, with no call in between, may keep a copy of a part that the change has added.

## The order of an item's set (callers-12)

Each pickle of a set may reorder the members that collide. An item's value went through one pickle, two or more, depending on whether it was shared and whether its part was handed to children.
The earlier idea of a stand-in that lists the members was rejected because it changed the digest. With the digest taken from the plain pickle, as above, it works: `set_orders` carries the first order through every later pickle.
A set whose members are mutable objects is left alone. Those are usually hashed by address, so no two processes agree on its order.

## A builder's changes

`_per_worker/edits.py` is gone. To take a builder's changes back is to undo a ledger that was opened before the build, and to make them again is to undo one that was opened after it.
A removed key, a deque, a small array and a function's attribute can now be taken back, where each cost a worker.

`ties.py` and `definitions.py` stay. Without them, any builder that changes something, such as a class that counts its instances, would cost a build or a worker at each switch between objects (desk-3).

desk-2's rest was tried again. In an actor, a builder changes the actor's own global. If only builders mention that variable, a second one raises by rule 9, and is right with `local`.

## Saved values

Both of these come from reading, after the work above had landed.

- A saved value is a plain pickle, which knows only the parts that it shares with the script's globals, and no views. So names-1 and draws-1 remained for a value that a relaunch had loaded (names-52). Version 5 of saved runs has both.
- The task that saves a value loads it like any other reader, and so is refused if the value's part of a module has changed (names-53). That task now keeps the copy.
