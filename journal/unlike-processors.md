# Unlike processors

## The problem

NumPy chooses its routines by the processor. With AVX-512 hidden by `NPY_DISABLE_CPU_FEATURES`, `np.exp` of 20,000 seeded
normals differed in 926 of them. A rebuild is compared with the value that was handed out, so on a mixed fleet a
deterministic task raised `NondeterministicTaskError`, although nodes of the first kind were up.

Six nodes, three of each kind, ran 300 chains of four such steps. Then one node of each kind was killed.

| | Chains that could not be read | Tasks run again |
|---|---|---|
| The platform is not recorded | 39 | 360 |
| It is | 0 | 396, of the 396 that those two nodes had run |

## Who says what a platform is

| Option | CPU time at a node's start | |
|---|---|---|
| The node starts a Python that asks NumPy | 124 ms, beside 96 ms for `import tenure` | Only measured |
| Each worker reports what its NumPy says | none | Not built: an owner would know nothing of the nodes that it has not used |
| **The node reads what NumPy would read** | 1.2 ms | Chosen |

The design called for NumPy's own report. It would more than double a node's start, and it also says too little. OpenBLAS and
the C library choose their own routines, whatever NumPy is told to hide, and a job's `env_vars` can replace the variable.
So the description lists causes: the processor's level under NumPy's name for it, its vendor, the variables that override
those, and library versions. A job's `env_vars` and shipped packages are the same on every node, so they can make unlike nodes
agree, but cannot make like nodes differ. They are left out.

The description goes to every member in the roster. It took 156 bytes with five libraries and one variable.

## What happens when the kind has gone

Listing causes makes more kinds than there are real differences: a new SciPy is another kind, for a task that never calls it.
The first plan was to choose the kind with the fewest differences. But a node with another SciPy and one with another processor
both differ in one word, and only running the task tells which matters. So a value that differs on another kind rules out that
kind for this rebuild, and the next is tried. The same rule covers a late backup attempt, and a retry that had to avoid its own kind.
A task that really is random runs once for each kind, and only if its own has gone.

A rebuild does not wait for a node of its kind that is silent or restarting, since most values are the same anywhere. It waits
only once every other kind has been ruled out: for a silent node until its verdict, and for 15 s after that.

Two requirements meet here, since a node that is restarting looks just like one that has gone. A restart should never cost an answer, and
the design promises an error that names the difference when no node of the kind is alive.

| Wait | A reboot of the only node of a kind | That kind has gone for good |
|---|---|---|
| 5 minutes, as for any node that is expected back | Costs only time | A `get` with a timeout of a minute never learns why |
| 5 minutes for dependent tasks, 15 s for reads | Still ends a driver that reads the value itself | The same, whenever the value is read through a task |
| **15 s** | Fails the reads made meanwhile, and their dependent tasks | The error comes within 30 s |

We kept 15 s, which covers a supervisor's restart but not a reboot. The recipe survives, so a read succeeds once the node is back, and no
wrong value is ever given. A second node of each kind removes the problem. This is the one place where a slow restart can cost more than time.

## Tasks that read their children

A rebuilt task submits its own tasks afresh. With `get(child) * 2` on four nodes of two kinds, 6 of 40 rebuilds differed, because the child
ran on the other kind. Only the last of these was built:

| Option | |
|---|---|
| Children always run on their parent's kind | One parent that drives a whole job could use only part of the fleet. |
| The recipe records each descendant's kind | It grows with the family, and relies on the order of submissions. |
| **A rebuild's descendants prefer its kind, and a value that used another kind is kept** | First runs are placed as before. Such a value is copied to its owner's node, as one that cannot be rebuilt already is. |

A fleet of one kind pays nothing for it.

## What it costs

Each node numbers the kinds that it has met, and a recipe keeps that 16-bit number, also in a pack. I expected it to fit in
padding, but a task grew from 80 to 88 bytes. Counting a closure's code in units of 16 bytes made it 80 again. Where all live nodes
are of one kind, a rebuild has no constraint and is placed as before.

## The tests

In one simulator seed of eight, nodes are of four kinds, and every task's value depends on half of what tells them apart. The
oracle allows the new error only if each fitting node of the first kind had its verdict 15 s before, and allows the old one only
if two runs on one kind differed. Its first version was wrong, because it remembered only the first node to make each value.

Two planted bugs were missed at first, because the scheduler happened to prefer the one node of the right kind. Those cases now
put it in each place in turn.
