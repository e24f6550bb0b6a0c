//! A job's record or a line of its log, as the history stores them, and the text that is then shown.
#![no_main]

use serde_json::{Value, from_value, json};
use tenure_insight::{Log, Past};

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let Ok(stored) = serde_json::from_slice::<Value>(file) else { return };
    // Two runs of one name are compared side by side.
    let _ = from_value::<Past>(json!({"jobs": [stored, stored], "troubles": []})).map(|it| it.to_string());
    let log = json!({"lines": [stored], "lost_bytes": 0, "is_partial": false});
    let _ = from_value::<Log>(log).map(|it| it.to_string());
});
