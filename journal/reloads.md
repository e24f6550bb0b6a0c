# Editing a module in a notebook

## The problem

A job had one version of each module. After `importlib.reload` or `%autoreload`, tasks raised, and the remedy of `shutdown` and `init` lost every handle. With IPython 9 even that did not help.
It patches a function with code that it has compiled apart from the file, and leaves the other functions with their old lines, so their digests differed from a worker's.

## The design

A package is packed again under a new key, and each call's `pins` name the keys of its time. They are part of the worker's group, so a worker has one version, and a rebuild asks for the old key, which stays on offer.

**The question is when the driver has loaded the new text.**

| Option | Outcome |
|---|---|
| Trust the hooks on imports | `%autoreload` imports nothing, and a search or a failed reload looks like a load. Tasks would silently run other code than the driver. |
| Send the file whenever it differs | The same, and one could no longer edit files while a job runs. |
| **Compile the file, and compare each of the module's functions with it** | Chosen. It does not depend on the tool. Variables need no such check, since workers compare those. |

A function that matches is given the file's own code object, so that its digest is a worker's. A table of equivalent code would have done too, but every cached digest would have had to be told of it.

A package is sent whole, so it may have an edit that the driver has not loaded. Tasks that load that module raise until it has been reloaded.
So do tasks that load a module which still has an old function from `from rates import rate`. If `%autoreload` has given the old function or class all that the new one has, it counts as the new one.

## What a second user found

| Find | Cause | Now |
|---|---|---|
| In IPython, a reload was refused while the notebook held any old function of the module. | The search for the module's functions went through `__builtins__`, which leads to the whole notebook. | The search leaves that out. |
| After `from rates import price`, a remote `price` kept its old code with no error. | `%autoreload` updates only plain functions and classes. | tenure adds a rule to its list. |
| An edit of an actor's class raised `StateError`. | IPython set the new attribute on the class's wrapper. | A variable goes to the class. A method is refused, and IPython then reloads the whole module. |
| After a function was renamed, every task raised, and said to restart. | `importlib.reload` keeps the old name, which was taken for an edit that had not been loaded. | The error names the old function, and `del` mends it. |

## What is left

- A name that `importlib.reload` has left behind makes tasks raise (ray-82). Ignoring it would silently change what `dir` and `hasattr` give.
- A package in `working_dir` or `py_modules` is not sent again, and nor is any in a job that saves its results, whose record has one version of each module. Tasks raise there, as before.
- An actor keeps the code that it began with, as it keeps its other state.
