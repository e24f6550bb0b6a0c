//! Scripted cases, and a sample of random ones. Every run is under all of the simulator's checks, so a case
//! asserts only what shows that it reached the situation that it is named for.

mod allocation;
mod arrears;
mod background;
mod backups;
mod broken;
mod busy;
mod covers;
mod disks;
mod drains;
mod found;
mod headless;
mod hubs;
mod inherited;
mod laggards;
mod leases;
mod locality;
mod memory;
mod nesting;
mod pacing;
mod packs;
mod platforms;
mod poison;
mod quiet;
mod read_ahead;
mod replicas;
mod script;
mod seeds;
mod sick;
mod silences;
mod silent_drivers;
mod spares;
mod stalls;
mod time_limits;
mod trees;
mod verdicts;
