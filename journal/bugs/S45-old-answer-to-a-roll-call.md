# S45: a task went to a node that had died since it answered a roll call

No value was wrong.

## How it showed

Simulator seed 14769 broke `NoStarvation`. A task had been ready for 8 s beside an idle node, and was on one that had lost power over 5 s before.

## Cause

Many nodes had fallen silent, so the submitter had pinged the others. One answered, and lost power 0.2 s later. Its answer was trusted for 3 s, and the task was sent to it near the end of those.
With so many nodes late, suspicion then takes up to 3.6 s.

## Fix

An answer to a roll call is trusted for 1.2 s (`KNOWN_FOR`). The node is then asked again, and gets no task until it has answered.

## Tests

`a_task_does_not_go_to_a_node_that_died_seconds_ago_after_a_roll_call`, in the simulator's `cases`, failed before and passes. So does the seed.

## Cost

Reasoned, not measured. While attempts wait on silent nodes, a submitter pings its idle nodes up to two and a half times as often.

## Review

Kept, after reading only. Only nodes with no attempt of this submitter's are pinged, one ping at a time, and none while peers are slow. With 2,000 idle nodes in scope that is at most about 1,700 pings a second
from one submitter once the silence is 1.5 s old, where it was about 670 after 3 s. That was not measured.
