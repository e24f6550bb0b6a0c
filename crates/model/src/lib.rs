//! An exhaustive check of the holding protocol: nothing is freed while it is held, and everything is freed
//! in the end. It also checks that two attempts of a task never write its file at once.
//!
//! Whole, real [`Node`](tenure_core::Node)s run a small program, and stateright visits every order of their
//! messages, ticks, verdicts and faults. Only the processes, the links and the head are stand-ins.
//!
//! | Module | Subject |
//! |---|---|
//! | `scenarios` | the programs |
//! | `properties` | what must always be true, and what must be seen to happen |
//! | `world` | the cluster, and all that can happen next in it |
//! | `process`, `thread`, `head` | the stand-ins |
//! | `snapshot`, `fingerprint` | a real node's states, each computed once |

mod fingerprint;
mod head;
mod process;
mod properties;
mod scenarios;
mod snapshot;
mod thread;
mod world;

use std::fmt;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Path, Property};

pub use crate::scenarios::{SCENARIOS, Scenario};
pub use crate::world::Trouble;
use crate::world::{Action, World};

#[derive(Clone)]
pub struct Check {
    pub scenario: &'static Scenario,
    /// Each happens at most once in a run, to any node and at any moment.
    pub troubles: Vec<Trouble>,
}

pub struct Report {
    pub states: usize,
    pub transitions: usize,
    /// Each property that was broken, with the steps that break it, and each sight that was never seen.
    pub failures: Vec<String>,
}

impl Check {
    /// It goes depth first, since the frontier of a breadth-first search takes tens of gigabytes.
    pub fn run(self, threads: usize) -> Report {
        let checker = self.clone().checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        self.report(checker.spawn_dfs().join(), true)
    }

    /// The beginning of a search that is too long to finish. It goes depth first, in the same order each time.
    pub fn run_up_to(self, transitions: usize) -> Report {
        let checker = self.clone().checker().finish_when(HasDiscoveries::AnyFailures);
        self.report(checker.target_state_count(transitions).spawn_dfs().join(), false)
    }

    fn report(&self, checker: impl Checker<Self>, is_complete: bool) -> Report {
        let of_kind = |kind| self.properties().into_iter().filter(move |each| each.expectation == kind);
        let broken = |name| Some(format!("broken: {name}\n{}", Story(checker.discovery(name)?)));
        let mut failures: Vec<_> =
            of_kind(Expectation::Always).filter_map(|each| broken(each.name)).collect();
        if failures.is_empty() && is_complete {
            let unseen =
                of_kind(Expectation::Sometimes).filter(|each| checker.discovery(each.name).is_none());
            failures.extend(unseen.map(|each| format!("never seen: {}", each.name)));
        }
        Report { states: checker.unique_state_count(), transitions: checker.state_count(), failures }
    }
}

impl Model for Check {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.scenario, self.troubles.clone())]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.broken_assertion.is_none() {
            actions.extend(world.next_actions().into_iter().chain(world.faults()));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply(action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let sights = self
            .scenario
            .sights
            .iter()
            .filter(|sight| sight.needs().iter().all(|it| self.troubles.contains(it)))
            .map(|sight| sight.property());
        properties::promises().into_iter().chain(sights).collect()
    }
}

struct Story(Path<World, Action>);

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (world, action) in self.0.clone().into_vec() {
            match action {
                Some(action) => writeln!(f, "  {}", world.describe(action))?,
                None => write!(f, "{world:?}")?,
            }
        }
        Ok(())
    }
}
