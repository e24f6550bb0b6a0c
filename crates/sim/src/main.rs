//! `tenure-sim`: runs seeds, or replays one and tells the story of the result at fault.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Instant;

use clap::{Args, Parser};
use tenure_sim::{Exemption, Plan, Uses, Violation, replay, sweep};

#[derive(Parser)]
#[command(about = "Runs tenure's core on a simulated cluster, and checks the five promises")]
enum Command {
    /// Run a range of seeds, and print each failure as it is found. Then print what was covered and exempted.
    Run {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
        /// Stop after this many failures. By default, every seed is run.
        #[arg(long)]
        failures: Option<usize>,
        #[command(flatten)]
        kind: Kind,
    },
    /// Run one seed, and tell the story of the result at fault.
    Replay {
        seed: u64,
        /// Print every event and effect instead.
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        kind: Kind,
    },
}

#[derive(Args)]
#[group(multiple = false)]
struct Kind {
    /// Make some of the plan's values doubted.
    #[arg(long)]
    doubts: bool,
    /// The same, and leave the drivers little room for their copies.
    #[arg(long)]
    small_drivers: bool,
    /// Run long tasks that write files, under long silences.
    #[arg(long)]
    writers: bool,
    /// The same, with tasks that catch every error and then publish a file.
    #[arg(long)]
    fallbacks: bool,
    /// Give the drivers priorities and caps.
    #[arg(long)]
    accounts: bool,
    /// Make some of the tasks generators.
    #[arg(long)]
    generators: bool,
    /// Add threads that use actors.
    #[arg(long)]
    actors: bool,
    /// Have the drivers submit some of their tasks dormant.
    #[arg(long)]
    dormant: bool,
    /// Have tasks hand over the handles that they return.
    #[arg(long)]
    twins: bool,
    /// Add chains whose handles are dropped at once, or floods of short calls.
    #[arg(long)]
    stretches: bool,
    /// Mix several of the other kinds, differently for each seed.
    #[arg(long)]
    mixed: bool,
    /// Take any of the other kinds, and have its nodes set a beat on their links.
    #[arg(long)]
    beats: bool,
}

impl Kind {
    fn planner(&self) -> fn(u64) -> Plan {
        match self {
            Self { doubts: true, .. } => Plan::with_doubts,
            Self { small_drivers: true, .. } => Plan::with_small_drivers,
            Self { writers: true, .. } => Plan::with_writers,
            Self { fallbacks: true, .. } => Plan::with_fallbacks,
            Self { accounts: true, .. } => Plan::with_accounts,
            Self { generators: true, .. } => Plan::with_generators,
            Self { actors: true, .. } => Plan::with_actors,
            Self { dormant: true, .. } => Plan::with_dormant_tasks,
            Self { twins: true, .. } => Plan::with_twins,
            Self { stretches: true, .. } => Plan::with_stretches,
            Self { mixed: true, .. } => Plan::mixed,
            Self { beats: true, .. } => Plan::with_beats,
            _ => Plan::from_seed,
        }
    }
}

fn main() -> io::Result<ExitCode> {
    let out = &mut io::BufWriter::new(io::stdout().lock());
    let has_passed = match Command::parse() {
        Command::Run { from, seeds, threads, failures, kind } => {
            let threads =
                threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
            run_seeds(from..from + seeds, kind.planner(), threads, failures.unwrap_or(usize::MAX), out)?
        }
        Command::Replay { seed, all, kind } => replay_seed(seed, kind.planner()(seed), all, out)?,
    };
    out.flush()?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seeds(
    seeds: std::ops::Range<u64>,
    plan: fn(u64) -> Plan,
    threads: usize,
    failures: usize,
    out: &mut impl Write,
) -> io::Result<bool> {
    let began = Instant::now();
    let tell = |seed, violation: &Violation| eprintln!("seed {seed} fails: {violation}");
    let sweep = sweep(seeds, plan, threads, failures, tell);
    writeln!(out, "{}", sweep.coverage)?;
    writeln!(out, "{:>14}{:>14}  exemption (see docs/design/exemptions.md)", "seeds", "cases")?;
    for exemption in Exemption::ALL {
        let Uses { seeds, cases } = sweep.exemptions.get(exemption).copied().unwrap_or_default();
        writeln!(out, "{seeds:>14}{cases:>14}  {exemption:?}")?;
    }
    writeln!(out)?;
    for (seed, violation) in &sweep.failures {
        writeln!(out, "seed {seed}: {violation}")?;
    }
    let (run, failed) = (sweep.seeds_run, sweep.failures.len());
    writeln!(out, "{run} seeds, {failed} failed, in {:.1?} on {threads} threads", began.elapsed())?;
    if let Some((seed, _)) = sweep.failures.first() {
        writeln!(out, "See why with `tenure-sim replay {seed}`, and the same kind of plan.")?;
    }
    Ok(failed == 0)
}

fn replay_seed(seed: u64, plan: Plan, all: bool, out: &mut impl Write) -> io::Result<bool> {
    for (slot, node) in plan.nodes.iter().enumerate() {
        let role = if node.driver.is_some() { "driver" } else { "node" };
        writeln!(out, "slot {slot}: {role}, {:?}, store {}", node.resources, node.store_bytes)?;
    }
    writeln!(out, "{:?}\n", plan.pace)?;

    let report = replay(&plan);
    if all {
        report.story.all().try_for_each(|line| writeln!(out, "{line}"))?;
    } else {
        let result = report.violation.as_ref().and_then(|violation| violation.result);
        report.story.of(result).try_for_each(|line| writeln!(out, "{line}"))?;
    }
    writeln!(out)?;
    report.explanation.iter().try_for_each(|line| writeln!(out, "{line}"))?;
    writeln!(out, "exemptions: {:?}", report.exemptions)?;
    match &report.violation {
        Some(violation) => writeln!(out, "seed {seed}: {violation}")?,
        None => writeln!(out, "seed {seed} keeps every promise")?,
    }
    Ok(report.violation.is_none())
}
