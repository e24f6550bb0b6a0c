//! Checks the scenarios, and prints how many states each has.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Parser;
use tenure_model::{Check, SCENARIOS, Trouble};

#[derive(Parser)]
struct Arguments {
    /// Check only this scenario.
    #[arg(value_parser = SCENARIOS.each_ref().map(|scenario| scenario.name))]
    only: Option<String>,
    /// The faults that may happen, each at most once in a run.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Trouble>,
}

fn main() -> ExitCode {
    let Arguments { only, faults } = Arguments::parse();
    let threads = available_parallelism().map_or(1, NonZero::get);
    for scenario in SCENARIOS.iter().filter(|each| only.as_ref().is_none_or(|name| name == each.name)) {
        let start = Instant::now();
        let report = Check { scenario, troubles: faults.clone() }.run(threads);
        let (name, seconds) = (scenario.name, start.elapsed().as_secs());
        println!(
            "{name} {faults:?}: {} states, {} transitions, {seconds} s",
            report.states, report.transitions
        );
        if !report.failures.is_empty() {
            println!("{}", report.failures.join("\n"));
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
