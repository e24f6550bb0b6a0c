//! Small values that are made all over the fleet, and that every node reads.

use std::time::Duration;

use tenure_sim::plan::{Fault, Manner, Part, Pick, Place, Step};

use crate::script::*;

const MAKERS: usize = 10;
const READERS: usize = 20;

/// The driver waits for the task of the reader in this slot, or else for all. They set out after three seconds.
fn script(awaited: Option<usize>) -> Script {
    let values: Vec<_> = (0..MAKERS).collect();
    let readers = MAKERS + 1..=MAKERS + READERS;
    let mut steps = vec![sleep(2.0)];
    steps.extend((1..=MAKERS).map(|slot| submit(leaf(slot), &[], &[])));
    // This makes them popular from the first reader on. It must still be running then, or it would no longer count.
    steps.extend([submit(task_on(1, [sleep(1.5)], value(SMALL, &[])), &[], &values), sleep(1.0)]);
    steps.extend(readers.clone().map(|slot| submit(task_on(slot, [], value(SMALL, &[])), &values, &[])));
    steps.push(awaited.map_or_else(|| Step::Get(readers.map(Pick::At).collect()), get));
    Script::new(MAKERS + READERS, steps)
}

#[test]
fn a_node_gets_them_all_from_its_hub() {
    script(None).check(|report| {
        // Every other simulated reader is a hub, and the first two readers both go to the makers.
        let hubs = READERS / 2 + 1;
        // So may the driver, which reads every value at the end.
        assert!(report.connections <= (hubs + 1) * MAKERS + (READERS - hubs), "{}", report.connections);
        // Each value crosses to each of them once.
        let downloads = ((READERS + 1) * MAKERS) as u64;
        saw(report, "download: done", downloads..=downloads);
        saw(report, "download: missing", 0..=0);
    });
}

#[test]
fn or_from_their_makers_if_the_hub_fails() {
    let (hub, span) = (MAKERS + 3, Duration::from_secs(30));
    let cut_from_a_maker = Fault::Cut { from: Some(Place::Node(1)), to: Some(Place::Node(hub)), span };
    let slow = Fault::Slow { slot: hub, part: Part::Link, factor: 1_000_000, span };
    for fault in [crash(hub, Manner::Silent), Fault::Pause(Place::Node(hub), span), cut_from_a_maker, slow] {
        script(Some(hub + 1)).at(2.9, fault).check(|report| {
            assert!(report.took > Duration::from_secs(4), "{fault:?} was not in the way");
            assert!(report.took < Duration::from_secs(8), "{fault:?}: {:?}", report.took);
        });
    }
}
