//! The programs that are checked. Between them, a handle travels under each kind of cover.
//!
//! A handle is known by one letter wherever it goes, and a string is a list of them. Every program lets go
//! as early as it can, so that only the protocol keeps `x` alive.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use tenure_core::{FunctionId, Job, JobId, Moment, NodeId, Profile, Resources, Template, TemplateId, UNIT};

use self::Op::{Detach, Drop, Get, Load, Put, Return, Submit, Write};
use crate::head::{self, DRIVER_SEAT};
use crate::properties::Sight::{self, *};

/// A thread that runs out of these returns nothing, and drops what it has.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Op {
    /// Stores a value with these handles inside.
    Put(char, &'static str),
    Submit(char),
    /// Reads a value, and so takes up the handles inside it.
    Get(char),
    /// Unpickles a name.
    Load(char),
    Drop(&'static str),
    /// Gives these handles to a new thread, which may outlive the task.
    Detach(&'static str, &'static [Op]),
    /// Writes to the task's own file, which ends a confined attempt.
    Write,
    Return(&'static str),
}

pub struct Task {
    /// That of its result.
    name: char,
    /// Those in which it can run.
    seats: &'static str,
    /// The handles inside its arguments.
    pub carries: &'static str,
    /// The handles that are replaced by their values.
    pub inputs: &'static str,
    /// The handles that it is given only as pickles.
    pub names: &'static str,
    ops: &'static [Op],
}

pub struct Scenario {
    pub name: &'static str,
    pub(crate) seats: &'static str,
    pub(crate) driver: &'static [Op],
    tasks: &'static [Task],
    /// The first seat may come to suspect the second, as one of the faults.
    suspicion: Option<(char, char)>,
    /// Ticks come at once, and so do pings unless another message is ahead. That leaves far fewer states.
    pub(crate) is_hurried: bool,
    pub(crate) sights: &'static [Sight],
}

const fn task(name: char, seats: &'static str, carries: &'static str, ops: &'static [Op]) -> Task {
    Task { name, seats, carries, inputs: "", names: "", ops }
}

const THREE: Scenario = Scenario {
    name: "",
    seats: "abc",
    driver: &[],
    tasks: &[],
    suspicion: None,
    is_hurried: false,
    sights: &[],
};
const HURRIED: Scenario = Scenario { driver: &[Submit('f'), Get('f')], is_hurried: true, ..THREE };
const LEND_X: &[Op] = &[Put('x', ""), Submit('f')];
const AWAIT_G: &[Op] = &[Submit('g'), Get('g')];
const KEEP_X: &[Op] = &[Detach("x", &[Get('x')])];

const RESULTS: Scenario = Scenario {
    name: "results",
    driver: &[Submit('f'), Get('f'), Drop("f"), Get('x')],
    tasks: &[
        task('f', "b", "", &[Submit('g'), Get('g'), Return("x")]),
        task('g', "c", "", &[Put('x', ""), Return("x")]),
    ],
    sights: &[OutputSettled, OutlivesSlack, OwnerLost, Rejoined],
    ..THREE
};

pub static SCENARIOS: [Scenario; 16] = [
    // a -> b -> c in arguments. The middle borrower is the only cover that c has.
    Scenario {
        name: "arguments",
        driver: LEND_X,
        tasks: &[task('f', "b", "x", &[Submit('g')]), task('g', "c", "x", KEEP_X)],
        sights: &[OutlivesSlack, Gap, WorkerRefused],
        ..THREE
    },
    // c reads x out of a value that b owns.
    Scenario {
        name: "value",
        driver: LEND_X,
        tasks: &[
            task('f', "b", "x", &[Put('v', "x"), Submit('g')]),
            task('g', "c", "v", &[Detach("v", &[Get('v'), Drop("v"), Get('x')])]),
        ],
        sights: &[OutlivesSlack, OwnerLost],
        ..THREE
    },
    // The same value, as an input.
    Scenario {
        name: "input",
        driver: LEND_X,
        tasks: &[
            task('f', "b", "x", &[Put('v', "x"), Submit('g')]),
            Task { inputs: "v", ..task('g', "c", "", KEEP_X) },
        ],
        sights: &[OutlivesSlack],
        ..THREE
    },
    // The same value goes by way of the driver, so the reader's task outlives the value's owner.
    Scenario {
        name: "third-party",
        driver: &[Put('x', ""), Submit('f'), Drop("x"), Get('f'), Submit('g'), Drop("fv"), Get('g')],
        tasks: &[
            task('f', "b", "x", &[Put('v', "x"), Return("v")]),
            task('g', "c", "v", &[Get('v'), Get('x')]),
        ],
        sights: &[VoidAttempt, OwnerLost],
        ..THREE
    },
    // c -> b -> a in results.
    RESULTS,
    // The same with no late ticks, which is small enough to finish when a node is declared dead and rejoins.
    Scenario { name: "rejoin", is_hurried: true, ..RESULTS },
    // The driver reads c's handle out of b's value.
    Scenario {
        name: "nested",
        driver: &[Submit('f'), Get('f'), Drop("f"), Get('g'), Drop("g"), Get('x')],
        tasks: &[
            task('f', "b", "", &[Submit('g'), Return("g")]),
            task('g', "c", "", &[Put('x', ""), Return("x")]),
        ],
        sights: &[DriverWaits, DriverRefused, OutlivesSlack, OwnerLost],
        ..THREE
    },
    // a -> b -> c in arguments, and all the way back in results.
    Scenario {
        name: "round-trip",
        driver: &[Put('x', ""), Submit('f'), Drop("x"), Get('f'), Drop("f"), Get('x')],
        tasks: &[
            task('f', "b", "x", &[Submit('g'), Drop("x"), Get('g'), Return("x")]),
            task('g', "c", "x", &[Return("x")]),
        ],
        sights: &[OutputSettled],
        ..THREE
    },
    // A name has no cover, so loading it races with the last release.
    Scenario {
        name: "name",
        driver: &[Put('x', ""), Submit('f'), Submit('g')],
        tasks: &[
            task('f', "b", "x", KEEP_X),
            Task { names: "x", ..task('g', "c", "", &[Load('x'), Get('x')]) },
        ],
        sights: &[NameRefused, OutlivesSlack],
        ..THREE
    },
    // A suspect's attempt is made again elsewhere, and the first still needs its cover.
    Scenario {
        name: "suspect",
        driver: LEND_X,
        tasks: &[task('f', "bc", "x", KEEP_X)],
        // The node that the task is sent to first.
        suspicion: Some(('a', 'c')),
        sights: &[TwoAttempts],
        ..THREE
    },
    // b owns x, c owns a value that holds it, and d reads the one out of the other. The driver passes them on.
    Scenario {
        name: "four-roles",
        seats: "abcd",
        driver: &[Submit('f'), Get('f'), Submit('g'), Drop("fx"), Get('g'), Submit('h')],
        tasks: &[
            task('f', "b", "", &[Put('x', ""), Return("x")]),
            task('g', "c", "x", &[Put('v', "x"), Return("v")]),
            task('h', "d", "v", &[Get('v')]),
        ],
        sights: &[OutputSettled, OutlivesSlack, OwnerLost],
        ..THREE
    },
    // a -> b -> c -> d in arguments.
    Scenario {
        name: "four-nodes",
        seats: "abcd",
        driver: LEND_X,
        tasks: &[
            task('f', "b", "x", &[Submit('g')]),
            task('g', "c", "x", &[Submit('h')]),
            task('h', "d", "x", KEEP_X),
        ],
        sights: &[OutlivesSlack],
        ..THREE
    },
    // The rest are about attempts that must not overlap. This task can spoil nothing, so its own may.
    Scenario { name: "no-file", tasks: &[task('f', "bc", "", &[])], sights: &[ConfinedAttempt], ..HURRIED },
    Scenario {
        name: "file",
        tasks: &[task('f', "bc", "", &[Write])],
        sights: &[ConfinedAttempt, LeaseEnds],
        ..HURRIED
    },
    // The child's node is in reach while its parent's is not.
    Scenario {
        name: "childs-file",
        seats: "abcd",
        tasks: &[task('f', "bc", "", AWAIT_G), task('g', "d", "", &[Write])],
        sights: &[ConfinedAttempt, LeaseEnds],
        ..HURRIED
    },
    Scenario {
        name: "grandchilds-file",
        seats: "abcd",
        tasks: &[
            task('f', "b", "", AWAIT_G),
            task('g', "c", "", &[Submit('h'), Get('h')]),
            task('h', "d", "", &[Write]),
        ],
        ..HURRIED
    },
];

impl Scenario {
    pub(crate) fn task(&self, name: char) -> &Task {
        self.tasks.iter().find(|task| task.name == name).expect("a program submits only its own tasks")
    }

    pub(crate) fn ops(&self, template: TemplateId) -> &'static [Op] {
        self.task(char::from(template.0 as u8)).ops
    }

    pub(crate) fn file_of(&self, template: TemplateId) -> Option<char> {
        self.ops(template).contains(&Write).then_some(char::from(template.0 as u8))
    }

    /// A task is tied to its seats by a resource of its own.
    pub(crate) fn template(&self, name: char) -> Arc<Template> {
        let job = Arc::new(Job::new(JobId::of_driver(head::founder(DRIVER_SEAT).node)));
        Arc::new(Template {
            needs: Resources { cpu: UNIT, named: [(name.into(), UNIT)].into() },
            ..Template::new(TemplateId(name.into()), FunctionId(name.into()), job, name)
        })
    }

    pub(crate) fn profile(&self, seat: char) -> Profile {
        // Enough that a task's second attempt need not wait for its first.
        const AMOUNT: u64 = 4 * UNIT;
        let tasks = self.tasks.iter().filter(|task| task.seats.contains(seat));
        let named = tasks.map(|task| (task.name.into(), AMOUNT)).collect();
        let has_driver = seat == DRIVER_SEAT;
        let resources = Resources { cpu: if has_driver { 0 } else { AMOUNT }, named };
        Profile {
            hostname: seat.into(),
            pid: 0,
            program: String::new(),
            started: Moment::default(),
            has_driver,
            platform: Default::default(),
            site: Default::default(),
            is_spot: false,
            resources,
            store_bytes: 1 << 20,
        }
    }

    pub(crate) fn may_suspect(&self, node: NodeId, peer: NodeId) -> bool {
        self.suspicion == Some((head::seat(node), head::seat(peer)))
    }
}

impl PartialEq for Scenario {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Hash for Scenario {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}
