//! What must be true in every state, and the sights that show that a scenario tests what it is meant to.
//!
//! The promises are invariants 1 and 2 of `docs/design/references.md`, and that nothing leaks. They speak of the
//! processes that are alive: not killed, and not on a node that has crashed or been declared dead. Those about files,
//! from `docs/design/attempts.md`, speak of every process.

use stateright::Property;
use tenure_core::{Cause, Cover, Message, Outcome, OwnerId, ProcessId, ResultId};

use crate::Check;
use crate::head::News;
use crate::process::Process;
use crate::thread::{Phase, Thread};
use crate::world::{Machine, Slack, Trouble, World};

pub fn promises() -> Vec<Property<Check>> {
    vec![
        Property::always("no assertion in the core fails", |_, world: &World| {
            world.broken_assertion.is_none()
        }),
        Property::always("nothing is freed while it is held, if the slack suffices", |_, world: &World| {
            world.slack == Slack::TooShort || dangling(world).next().is_none()
        }),
        Property::always("nothing that the driver holds is ever freed", |_, world| {
            dangling(world).all(|holder| holder.process != ProcessId::DRIVER)
        }),
        Property::always("no gap is seen", |_, world| threads(world).all(|(_, it)| !sees_gap(world, it))),
        Property::always("every program ends, and everything is freed", |_, world: &World| {
            !world.next_actions().is_empty() || world.is_at_rest()
        }),
        Property::always("no two attempts write one file at once", |_, world: &World| {
            !world.has_two_writers()
        }),
        Property::always("every file is whole once the driver has its value", |_, world: &World| {
            let has_finished = |it: &Process| it.id.process == ProcessId::DRIVER && it.threads.is_empty();
            world.short_files.is_empty() || !world.all_processes().any(has_finished)
        }),
        Property::always("a confined worker gets no ordinary attempt", |_, world: &World| {
            world
                .all_processes()
                .all(|it| !it.is_confined || it.assignments.iter().all(|it| it.confinement.is_some()))
        }),
    ]
}

#[derive(Clone, Copy)]
pub enum Sight {
    OutlivesSlack,
    Gap,
    WorkerRefused,
    VoidAttempt,
    OutputSettled,
    DriverWaits,
    DriverRefused,
    NameRefused,
    OwnerLost,
    Rejoined,
    TwoAttempts,
    ConfinedAttempt,
    LeaseEnds,
}

impl Sight {
    /// The faults that are sure to bring it about.
    pub fn needs(self) -> &'static [Trouble] {
        match self {
            Self::OutputSettled | Self::DriverWaits | Self::NameRefused => &[],
            Self::OutlivesSlack | Self::OwnerLost => &[Trouble::Crash],
            Self::Gap | Self::WorkerRefused => &[Trouble::Crash, Trouble::Haste],
            Self::VoidAttempt | Self::DriverRefused => &[Trouble::Worker, Trouble::Haste],
            Self::Rejoined => &[Trouble::Silence],
            Self::TwoAttempts => &[Trouble::Suspicion],
            Self::ConfinedAttempt => &[Trouble::Cut],
            Self::LeaseEnds => &[Trouble::Stall],
        }
    }

    pub fn property(self) -> Property<Check> {
        match self {
            Self::OutlivesSlack => {
                Property::sometimes("a borrower outlives the slack", |_, world: &World| {
                    let is_borrowed = |(holder, result): (OwnerId, ResultId)| holder != result.owner;
                    world.slack == Slack::Sufficed
                        && handles(world).any(|it| is_borrowed(it) && home(world, it.1.owner).is_some())
                })
            }
            Self::Gap => Property::sometimes("a worker has a handle that was freed in a gap", |_, world| {
                dangling(world).next().is_some()
            }),
            Self::WorkerRefused => {
                Property::sometimes("such a worker's node is being refused", |_, world| {
                    let is_refusal =
                        |it: &Message| matches!(it, Message::Listed { refused } if !refused.is_empty());
                    dangling(world).next().is_some() && messages(world).any(is_refusal)
                })
            }
            Self::VoidAttempt => {
                Property::sometimes("an attempt is void for having come too late", |_, world| {
                    messages(world)
                        .any(|it| matches!(it, Message::Ended { outcome: Outcome::TooLate(_), .. }))
                })
            }
            Self::OutputSettled => Property::sometimes("a runner is told to end its cover", |_, world| {
                messages(world).any(|it| matches!(it, Message::Settled(_)))
            }),
            Self::DriverWaits => Property::sometimes("the driver waits to be listed", |_, world| {
                threads(world).any(|(_, it)| matches!(it.phase, Phase::Claiming(Cover::Value(_), _)))
            }),
            Self::DriverRefused => {
                Property::sometimes("the driver is refused a value's handles", |_, world| {
                    threads(world).any(|(_, it)| matches!(it.phase, Phase::Refused(Cover::Value(_))))
                })
            }
            Self::NameRefused => Property::sometimes("a name is loaded too late", |_, world| {
                threads(world).any(|(_, it)| it.phase == Phase::Refused(Cover::Name))
            }),
            Self::OwnerLost => Property::sometimes("a read finds its owner lost", |_, world| {
                threads(world)
                    .any(|(_, it)| matches!(&it.phase, Phase::Failed(it) if it.cause == Cause::OwnerLost))
            }),
            Self::Rejoined => {
                Property::sometimes("a node that has rejoined runs a task", |_, world: &World| {
                    let is_back = |machine: &Machine| world.news.contains(&News::Back(machine.id()));
                    processes(world).any(|(machine, process)| is_back(machine) && !process.threads.is_empty())
                })
            }
            Self::ConfinedAttempt => {
                Property::sometimes("a confined attempt runs beside another", |_, world: &World| {
                    let is_busy =
                        |it: &&Process| it.id.process != ProcessId::DRIVER && !it.threads.is_empty();
                    [true, false]
                        .iter()
                        .all(|&kind| world.all_processes().filter(is_busy).any(|it| it.is_confined == kind))
                })
            }
            Self::LeaseEnds => {
                Property::sometimes("a task runs again after the kernel's kill", |_, world: &World| {
                    world.has_stalled_past_its_timer() && world.all_processes().any(|it| it.writing.is_some())
                })
            }
            Self::TwoAttempts => Property::sometimes("one task runs on two nodes at once", |_, world| {
                let tasks: Vec<_> =
                    processes(world).flat_map(|(_, it)| &it.assignments).map(|it| it.task).collect();
                (1..tasks.len()).any(|index| tasks[..index].contains(&tasks[index]))
            }),
        }
    }
}

/// The processes with a handle on a result that its owner, though alive, no longer counts as held.
fn dangling(world: &World) -> impl Iterator<Item = OwnerId> {
    let is_freed =
        |result: ResultId| home(world, result.owner).is_some_and(|it| !it.snapshot.node.is_held(result));
    handles(world).filter(move |&(_, result)| is_freed(result)).map(|(holder, _)| holder)
}

/// The only error that a handle may give is that its owner is lost, and then the owner must be.
fn sees_gap(world: &World, thread: &Thread) -> bool {
    match &thread.phase {
        Phase::Failed(failure) => match failure.cause {
            Cause::OwnerLost => home(world, failure.result.owner).is_some(),
            // It was judged in the task that raised it.
            Cause::Raised { .. } => false,
            _ => true,
        },
        // The client reports this as the loss of the value's owner.
        Phase::Refused(Cover::Value(outer)) => home(world, outer.owner).is_some(),
        _ => false,
    }
}

/// The machine of an owner that is alive.
fn home(world: &World, owner: OwnerId) -> Option<&Machine> {
    processes(world).find(|(_, process)| process.id == owner).map(|(machine, _)| machine)
}

fn processes(world: &World) -> impl Iterator<Item = (&Machine, &Process)> {
    let machines = world.machines.iter().filter(|machine| world.is_alive(machine));
    machines
        .flat_map(|machine| machine.processes.iter().filter(|it| !it.is_doomed).map(move |it| (machine, it)))
}

fn threads(world: &World) -> impl Iterator<Item = (OwnerId, &Thread)> {
    processes(world).flat_map(|(_, process)| process.threads.iter().map(|thread| (process.id, thread)))
}

fn handles(world: &World) -> impl Iterator<Item = (OwnerId, ResultId)> {
    threads(world)
        .flat_map(|(holder, thread)| thread.handles.iter().map(move |&(_, result)| (holder, result)))
}

fn messages(world: &World) -> impl Iterator<Item = &Message> {
    world.in_flight.iter().flat_map(|batch| batch.messages)
}
