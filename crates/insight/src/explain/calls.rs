//! The calls that made a result and its nearest ancestors, with their arguments.

use std::collections::BTreeSet;

use serde::Serialize;
use tenure_core::{Blob, CallSketch, ResultId};

use crate::words::{self, Origin};

#[derive(Debug, Serialize)]
pub(super) struct Call {
    handle: String,
    #[serde(flatten)]
    origin: Origin,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arguments: Option<String>,
    #[serde(skip)]
    pub encoded_arguments: Blob,
    /// The first few of the handles that it was given, and one with a NaN if any has one.
    inputs: Vec<String>,
    has_nan: bool,
}

impl From<&CallSketch> for Call {
    fn from(CallSketch { result, site, args, inputs, has_nan }: &CallSketch) -> Self {
        Self {
            handle: result.to_string(),
            origin: site.into(),
            arguments: None,
            encoded_arguments: args.clone(),
            inputs: inputs.iter().map(ResultId::to_string).collect(),
            has_nan: *has_nan,
        }
    }
}

impl Call {
    pub fn text(&self) -> String {
        let Self { origin, handle, .. } = self;
        let arguments = self.arguments.as_deref().unwrap_or("...");
        words::printable(&format!("{}({arguments}), at {} ({handle})", origin.maker(), origin.place()))
    }
}

/// The first call, with each input indented under the first call that reads it.
pub(super) fn tree(calls: &[Call]) -> Vec<String> {
    let (mut lines, mut seen, mut stack) =
        (Vec::new(), BTreeSet::new(), Vec::from_iter(calls.first().map(|it| (0, it))));
    while let Some((depth, call)) = stack.pop() {
        if seen.insert(&call.handle) {
            lines.push(format!(
                "{}{}{}",
                "  ".repeat(depth),
                if call.has_nan { "[NaN] " } else { "" },
                call.text()
            ));
            let inputs =
                call.inputs.iter().rev().filter_map(|input| calls.iter().find(|it| it.handle == *input));
            stack.extend(inputs.map(|input| (depth + 1, input)));
        }
    }
    lines
}
