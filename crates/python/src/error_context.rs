//! The sentences by which an error names the call that failed, or says what a result is waiting for.

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tenure_core::{FailedCall, Failure, NodeId, Obstacle, Site, Step};

use crate::{resources, text};

/// Of longer arguments, this many characters are shown from each end.
const ARGUMENT_END_CHARS: usize = 250;

/// The node's id, and its host if that is known.
pub fn place(failure: &Failure) -> String {
    node_and_host(failure.node, failure.call.as_ref().and_then(|call| call.host.as_deref()))
}

/// Lines to append to a failure's message. `task_errors.without_arguments` knows how the last of them starts.
pub fn of_call(py: Python<'_>, failure: &Failure) -> String {
    let Some(FailedCall { site, args, .. }) = failure.call.as_deref() else { return String::new() };
    let submitted = site.iter().map(|site| format!("\nIt was submitted at {}:{}.", site.file, site.line));
    let arguments = tenure_insight::describe_arguments(&[args], |pickles| preview(py, pickles));
    let arguments = arguments.iter().filter(|text| !text.is_empty()).map(|text| {
        format!(
            "\nIts arguments: {}",
            text::abridged(text, ARGUMENT_END_CHARS, " ... ").replace(char::is_control, " ")
        )
    });
    submitted.chain(arguments).collect()
}

/// A text for each item of each pickled list. An error must be raised even if this fails.
pub fn preview(py: Python<'_>, pickles: &[&[u8]]) -> Vec<Vec<String>> {
    let preview = |pickle: &[u8]| {
        py.import("tenure._values.previews")?.call_method1("preview", (PyBytes::new(py, pickle),))?.extract()
    };
    pickles.iter().map(|pickle| preview(pickle).unwrap_or_default()).collect()
}

/// It starts with a space.
pub fn of_obstacle(Obstacle { result, is_asked_for, name, site, step, needs, host }: &Obstacle) -> String {
    let place = site.as_deref().map(|Site { file, line, .. }| format!(", submitted at {file}:{line}"));
    let task = format!("{name} (result {result}{})", place.unwrap_or_default());
    let state = match *step {
        Step::AwaitsInput(input) => format!("waits for its input {input}"),
        Step::AwaitsRoom => {
            let amounts =
                resources::to_amounts(needs).into_iter().map(|(name, amount)| format!("{name}={amount}"));
            format!("waits for a node that has {} free", Vec::from_iter(amounts).join(", "))
        }
        Step::AwaitsActor(actor) => {
            format!("waits for its actor {actor} to be up, or for earlier calls to it")
        }
        Step::SentToActor(actor) => format!("is running or queued in its actor {actor}"),
        Step::SentTo(node) => {
            format!("is running or queued on node {}", node_and_host(node, host.as_deref()))
        }
        Step::Securing(node) => format!("has finished, and its value is being copied from node {node}"),
    };
    if *is_asked_for {
        format!(" Task {task} {state}.")
    } else {
        format!(" That depends on task {task}, which {state}.")
    }
}

fn node_and_host(node: NodeId, host: Option<&str>) -> String {
    host.map_or_else(|| node.to_string(), |host| format!("{node} ({host})"))
}
