# W303: a task is refused for a seed of PyTorch that it has taken back (open)

## How it showed

In a review of [W2](W2-global-generators.md), with PyTorch 2.16. A task called `torch.manual_seed` inside `torch.random.fork_rng`, and afterwards drew from the generator that the script had kept from `torch.manual_seed`.
It raised `RuntimeError`. It was right before a worker counted the seedings.

## Cause

After `fork_rng`, the worker's generator is as it was, and one seeding has been counted. So it is after a task that sets the seed which the worker had already.

## What was tried

Nothing was built. The count stays, since without it that other task gets wrong numbers with no error. A fix is left to try: have `fork_rng` put the count back too.

## Tests

`seeds_pytorch_only_for_a_while` in `tests/test_remainders.py` is expected to fail. It uses the stand-in.
