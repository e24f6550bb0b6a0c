# actors-5: A method's error closed the actor's generator

Found by a tester of actors. Later rows vanished, and a background task ended.

**Cause.** `traceback.clear_frames` closes each suspended generator or coroutine in a traceback.

**Fix.** Only finished frames are cleared. From Python 3.11 the collector tracks a frame only once it has finished, which was checked on 3.11 and 3.14.

**Tests.** `test_a_methods_error_leaves_the_actors_generator_open`, `test_a_methods_error_leaves_the_actors_background_task_running`.
