# reports-4: an actor that is older than a serializer returns plain pickles

## How it showed

A tester of pools, queues and serializers found it. 12.5 arrived in the actor, and came back as 0.

## Cause

An actor repeats only the set-ups that came before it.

## Fix

A change that follows the creation of an actor travels with each later call of any actor.

## Tests

`an_older_actor_uses_a_serializer_or_refuses_the_call` and `an_older_actor_returns_its_own_values_by_a_new_serializer`.

## Cost

Those calls carry the serializer and take no native shortcut. Registering before the first actor avoids that.
