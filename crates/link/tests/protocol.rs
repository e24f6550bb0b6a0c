//! Pins the encoding of everything that crosses the network, so that it cannot change unnoticed.
//!
//! `protocol.txt` has the definition of every type that the roots below contain, and the bytes of samples that
//! take every variant. Both are derived from the types, so only a new kind of connection needs a line here.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::Path;
use std::{env, fs};

use serde::{Deserialize, Serialize};
use tenure_codec::{Arguments, Header, Program};
use tenure_core::{FromHead, Inquiry, Message, Report, RosterRecord, ToHead};
use tenure_link::{PROTOCOL, PythonVersion, Versions, bulk, control, greeting};
use tenure_schema::Schema;

fn pins() -> String {
    let mut pins = Pins::default();
    pins.add::<Versions>("greeting");
    pins.add::<greeting::Purpose>("call");
    pins.add::<greeting::Answer>("answer");
    pins.add::<control::Header>("segment");
    pins.add::<Message>("message");
    pins.add::<ToHead>("to-head");
    pins.add::<FromHead>("from-head");
    pins.add::<Option<bulk::Request>>("bulk-request");
    pins.add::<bulk::Response>("bulk-response");
    pins.add::<Inquiry>("inquiry");
    pins.add::<Report>("report");
    // Heads share these through etcd.
    pins.add::<RosterRecord>("roster");
    // Nodes carry these unread, from one process to another.
    pins.add::<Program>("program");
    pins.add::<Arguments>("arguments");
    pins.add::<Header>("value");
    for batch in control::batch::encode(&[Message::Ping, Message::Pong]) {
        writeln!(pins.samples, "batch {}", hex(&batch)).unwrap();
    }
    format!("{}\n\n{}", Vec::from_iter(pins.definitions).join("\n"), pins.samples)
}

#[derive(Default)]
struct Pins {
    definitions: BTreeSet<String>,
    samples: String,
}

impl Pins {
    fn add<T: Serialize + Deserialize<'static>>(&mut self, root: &str) {
        let schema = Schema::of::<T>();
        let name = schema.define(&mut self.definitions);
        writeln!(self.samples, "{root} is {name}").unwrap();
        for sample in schema.samples() {
            let value: T = postcard::from_bytes(sample.leak()).expect("a sample decodes");
            writeln!(self.samples, "{root} {}", hex(&postcard::to_stdvec(&value).unwrap())).unwrap();
        }
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The number is raised only at a release, so it is the checksum that tells other builds apart.
#[test]
fn the_handshake_shows_a_checksum_of_the_pins() {
    let checksum = xxhash_rust::xxh3::xxh3_64(include_bytes!("protocol.txt"));
    let shown = Versions::from(PythonVersion { major: 3, minor: 11 }).tenure;
    assert!(shown.contains(&format!("{checksum:016x}")), "{shown}");
}

#[test]
fn the_encoding_is_the_one_that_is_pinned() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (path, pins) = (folder.join("tests/protocol.txt"), pins());
    let actual = format!("# Protocol {PROTOCOL}. `make pin-protocol` writes this file.\n\n{pins}");
    let pinned = fs::read_to_string(&path).unwrap_or_default();
    if pinned == actual {
        return;
    }
    if env::var_os("TENURE_PIN_PROTOCOL").is_some() {
        return fs::write(path, actual).unwrap();
    }
    let only_in = |text: &str, other: &str, sign| -> String {
        let lines = text.lines().filter(|line| other.lines().all(|it| it != *line));
        lines.take(10).map(|line| format!("{sign} {line}\n")).collect()
    };
    panic!(
        "what crosses the network has changed, so this build and earlier ones would misread each other:\n{}{}\
         Run `make pin-protocol`, which rewrites the pins, and commit them.",
        only_in(&pinned, &actual, '-'),
        only_in(&actual, &pinned, '+'),
    );
}
