//! What a process can ask about its own cluster. Each answer goes to Python as JSON.

use pyo3::prelude::*;
use tenure_core::{JobId, ResultId};
use tenure_insight::{Cluster, Survey};

use crate::{driver, error_context};

/// With the text for people.
pub fn explain(py: Python<'_>, cluster: &Cluster, result: ResultId) -> PyResult<(String, String)> {
    let explanation = survey(py, cluster, |survey| survey.explain(result))?;
    let explanation = explanation.with_arguments(|pickles| error_context::preview(py, pickles));
    Ok((serde_json::to_string(&explanation).expect("every key is text"), explanation.to_string()))
}

pub fn timeline(py: Python<'_>, cluster: &Cluster, job: JobId) -> PyResult<String> {
    survey(py, cluster, |survey| {
        serde_json::to_string(&survey.timeline(Some(job))).expect("every key is text")
    })
}

fn survey<T: Send>(
    py: Python<'_>,
    cluster: &Cluster,
    ask: impl FnOnce(&mut Survey) -> T + Send,
) -> PyResult<T> {
    tenure_store::reserve_standard_streams();
    py.detach(|| cluster.survey().map(|mut survey| ask(&mut survey))).map_err(driver::could_not_connect)
}
