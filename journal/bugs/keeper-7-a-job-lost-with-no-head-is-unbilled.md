# keeper-7: a job that is lost while there is no head is neither billed nor paged

## How it showed

A tester of the operator's tools found it. A driver died while the head was down. The job was billed 8 of 48 CPU seconds, and no alert fired.

## Cause

Only a driver described its job, and a head saved and counted only described jobs.

## Fix

Each node describes the jobs that it has run, and says what its roster has of their drivers.

## Tests

`lost_while_the_head_restarts`.

## Cost

A head that has never heard a job's driver calls it lost after 5 s instead of 2 s.
