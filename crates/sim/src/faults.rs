//! Strikes the cluster with a plan's faults. One whose target is down does nothing.

use std::time::Duration;

use tenure_core::{Event, FromHead, NodeId, OwnerId, TaskId};

use crate::agenda::Action;
use crate::plan::{DRAIN_TIMEOUT, Fault, Harm, Manner, Place, Slot};
use crate::process::Death;
use crate::troubles::{Site, Trouble};
use crate::violation::Checked;
use crate::world::World;

/// As in the fork server.
const FROZEN_CHECK_EVERY: Duration = Duration::from_millis(500);

pub fn inject(fault: Fault, world: &mut World) -> Checked {
    world.oracle.history.has_had_mishap = true;
    match fault {
        Fault::CrashWorker(slot) => {
            strike(slot, "fault: worker crash", world).map(|node| crash_worker(node, world))
        }
        Fault::CrashNode { slot, manner, restart_after } => {
            return crash_node(slot, manner, restart_after, world);
        }
        Fault::Drain { slot, restart_after } => {
            strike(slot, "fault: drain", world).map(|node| drain(node, restart_after, world))
        }
        Fault::CrashHead { manner, restart_after, folder } => world.head.is_running().then(|| {
            begin(Trouble::HeadDown, "fault: head crash", restart_after, world);
            if manner == Manner::Silent {
                world.env.troubles.add(Trouble::HeadMachineDown, world.env.now(), restart_after);
            }
            world.head.crash(manner, &mut world.env);
            world.env.agenda.after(restart_after, Action::StartHead(folder));
        }),
        Fault::Pause(place, span) => {
            site(place, world).map(|it| begin(Trouble::Paused(it), "fault: pause", span, world))
        }
        Fault::Swamp { place, round, span } => site(place, world).map(|it| swamp(it, round, span, world)),
        Fault::Narrow { slot, per_message, span } => strike(slot, "fault: narrow links", world).map(|node| {
            world.env.troubles.add(Trouble::Behind(Site::Node(node), span), world.env.now(), span);
            world.network.narrow(node, per_message, world.env.now() + span)
        }),
        Fault::Cut { from, to, span } => {
            let end = |place: Option<Place>| place.map_or(Some(None), |place| site(place, world).map(Some));
            end(from)
                .zip(end(to))
                .map(|(from, to)| begin(Trouble::Cut { from, to }, "fault: cut", span, world))
        }
        Fault::Reject(slot, span) => {
            strike(slot, "fault: reject", world).map(|node| reject(node, span, world))
        }
        Fault::Reconnect(slot) => strike(slot, "fault: reconnect", world).map(|node| {
            world.oracle.history.disturbed_at.insert(node, world.env.now());
            world.network.reset(node, &mut world.env);
            world.head.redial(node, &mut world.env);
        }),
        Fault::FillDisk(slot, span) => world
            .machines
            .running_in(slot)
            .map(|node| begin(Trouble::DiskFull(node), "fault: full disk", span, world)),
        Fault::MeasureDisk(slot, free_bytes) => world.machines.running_in(slot).map(|node| {
            world.env.agenda.after(Duration::ZERO, Action::Tell(node, Event::DiskMeasured { free_bytes }));
        }),
        Fault::FailDisk(slot, span) => world
            .machines
            .running_in(slot)
            .map(|node| begin(Trouble::DiskFailing(node), "fault: failing disk", span, world)),
        Fault::HangDisk(slot, span) => {
            world.machines.running_in(slot).map(|node| hang_disk(node, span, world))
        }
        Fault::DamageDisk(slot) => strike(slot, "fault: damaged disk", world)
            .map(|node| world.machines.get_mut(node).expect("it was struck").store.damage(&mut world.env)),
        Fault::Misread(slot) => strike(slot, "fault: misread", world)
            .map(|node| world.machines.get_mut(node).expect("it was struck").store.will_misread = true),
        Fault::MemoryLow(slot) => strike(slot, "fault: low memory", world).map(|node| run_low(node, world)),
        Fault::Leak { slot, bytes_per_second } => {
            strike(slot, "fault: leak", world).map(|node| leak(node, bytes_per_second, world))
        }
        Fault::FreezeWorker(slot, span) => {
            strike(slot, "fault: frozen worker", world).map(|node| freeze_worker(node, span, world))
        }
        Fault::Sicken { slot, sickness, span } => strike(slot, "fault: sick node", world)
            .map(|node| world.env.sick.push((node, sickness, world.env.agenda.now() + span))),
        Fault::Slow { slot, part, factor, span } => strike(slot, "fault: slow node", world)
            .map(|node| world.env.drags.add(node, part, factor, world.env.agenda.now() + span)),
    };
    Ok(())
}

/// What a poison task does to its node. It spares a driver's, since nobody outlives that to stop the task.
pub fn bring_down(node: NodeId, task: TaskId, harm: Harm, world: &mut World) -> Checked {
    let slot = world.machines.get(node).map(|machine| machine.slot);
    let Some(slot) = slot.filter(|&slot| world.plan.nodes[slot].driver.is_none()) else { return Ok(()) };
    world.oracle.brought_node_down(task, node);
    world.env.coverage.count("task: brought its node down");
    match harm {
        Harm::Crash { manner, restart_after } => crash_node(slot, manner, restart_after, world),
        Harm::Freeze(span) => inject(Fault::Pause(Place::Node(slot), span), world),
    }
}

fn site(place: Place, world: &World) -> Option<Site> {
    match place {
        Place::Head => Some(Site::Head),
        Place::Node(slot) => world.machines.running_in(slot).map(Site::Node),
    }
}

fn strike(slot: Slot, name: &'static str, world: &mut World) -> Option<NodeId> {
    let node = world.machines.running_in(slot)?;
    world.env.coverage.count(name);
    world.env.announce(Site::Node(node), format_args!("{name}"));
    Some(node)
}

fn begin(trouble: Trouble, name: &'static str, span: Duration, world: &mut World) {
    let env = &mut world.env;
    env.coverage.count(name);
    env.announce(Site::Head, format_args!("fault: {trouble:?} for {span:?}"));
    env.troubles.add(trouble, env.now(), span);
}

fn hang_disk(node: NodeId, span: Duration, world: &mut World) {
    begin(Trouble::DiskFailing(node), "fault: hung disk", span, world);
    // The node takes it to refuse writes.
    let end = world.env.troubles.end_of(|trouble| trouble == Trouble::DiskFailing(node));
    world.oracle.history.with_full_disks.insert(node, end);
    world.machines.get_mut(node).expect("it is running").disk.hang(span, &mut world.env);
}

fn reject(node: NodeId, span: Duration, world: &mut World) {
    let (env, site) = (&mut world.env, Some(Site::Node(node)));
    for trouble in [
        Trouble::Cut { from: site, to: None },
        Trouble::Cut { from: None, to: site },
        Trouble::Rejecting(node),
    ] {
        env.troubles.add(trouble, env.now(), span);
    }
    world.network.reset(node, env);
    world.head.reset(node, env);
}

fn swamp(site: Site, round: Duration, span: Duration, world: &mut World) {
    let env = &mut world.env;
    env.coverage.count("fault: swamp");
    env.announce(site, format_args!("fault: swamped for {span:?}, with rounds of {round:?}"));
    match site {
        Site::Head => world.head.inbox.swamp(site, round, span, env),
        Site::Node(node) => {
            world.machines.get_mut(node).expect("it runs").inbox.swamp(site, round, span, env)
        }
    }
}

fn crash_worker(node: NodeId, world: &mut World) {
    let workers: Vec<_> = world.machines.get(node).iter().flat_map(|machine| machine.workers()).collect();
    if let Some(process) = world.env.rng.choice(workers) {
        world.env.agenda.after(Duration::ZERO, Action::Die(OwnerId { node, process }, Death::Crashed));
    }
}

fn freeze_worker(node: NodeId, span: Duration, world: &mut World) {
    let machine = world.machines.get_mut(node).expect("it was struck");
    let worker = machine.workers().min_by_key(|it| (machine.processes[it].running_task().is_none(), *it));
    let Some((worker, process)) = worker.and_then(|it| Some((it, machine.processes.get_mut(&it)?))) else {
        return;
    };
    process.frozen_until = world.env.now() + span;
    for so_far in (2..).map(|checks| checks * FROZEN_CHECK_EVERY).take_while(|&it| it < span) {
        world.env.agenda.after(so_far, Action::Tell(node, Event::Frozen(worker, so_far)));
    }
}

fn crash_node(slot: Slot, manner: Manner, restart_after: Duration, world: &mut World) -> Checked {
    let name = if manner == Manner::Plain { "fault: node crash" } else { "fault: silent node crash" };
    let Some(node) = strike(slot, name, world) else { return Ok(()) };
    if world.plan.nodes[slot].driver.is_none() {
        world.env.agenda.after(restart_after, Action::StartNode(slot));
    }
    world.oracle.history.disturbed_at.insert(node, world.env.now());
    world.oracle.history.died_in_silence.extend((manner != Manner::Plain).then_some(node));
    world.stop_node(node, manner)
}

fn drain(node: NodeId, restart_after: Duration, world: &mut World) {
    let machine = world.machines.get_mut(node).expect("it was struck");
    if machine.restart_after.replace(restart_after).is_none() {
        world.oracle.history.drained.insert(node, world.env.now());
        world.env.agenda.after(Duration::ZERO, Action::Tell(node, Event::FromHead(FromHead::Drain)));
        world.env.agenda.after(DRAIN_TIMEOUT, Action::Stop(node));
    }
}

fn leak(node: NodeId, bytes_per_second: u64, world: &mut World) {
    let machine = world.machines.get_mut(node).expect("it was struck");
    if let Some(worker) = world.env.rng.choice(machine.workers().collect::<Vec<_>>()) {
        machine.memory.spring_leak(worker, bytes_per_second, &mut world.env);
    }
}

fn run_low(node: NodeId, world: &mut World) {
    let (machine, env) = (world.machines.get(node), &mut world.env);
    let sizes =
        machine.iter().flat_map(|it| it.workers()).map(|worker| (worker, env.rng.u64(..1 << 32))).collect();
    env.agenda.after(Duration::ZERO, Action::Tell(node, Event::MemoryLow(sizes)));
}
