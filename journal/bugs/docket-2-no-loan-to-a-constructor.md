# docket-2: A blocked task lent nothing to what its new actor waited for

A tester of the core found it.

**How it showed.** A task with the only licence created an actor whose constructor needed a licensed result, and waited for a call. It never ended.

**The cause.** `owner/actors/hurrying.rs` did nothing for an actor with no address.

**The fix.** The actor's owner makes heirs of the constructor's inputs. It makes one of the life too, unless that needs named resources, which an actor would never give back.

**The test.** See `tests/ray_core/test_lending_to_constructors.py`.
