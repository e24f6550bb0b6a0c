//! See [`tenure_link::PrivateTexts`].

use std::path::PathBuf;

use pyo3::prelude::*;

#[pyclass(frozen, module = "tenure._native")]
pub struct PrivateTexts(tenure_link::PrivateTexts);

#[pymethods]
impl PrivateTexts {
    #[new]
    fn new(py: Python<'_>) -> Self {
        Self(py.detach(tenure_link::PrivateTexts::find))
    }

    fn is_copied_in(&self, py: Python<'_>, path: PathBuf) -> bool {
        py.detach(|| self.0.is_copied_in(&path))
    }

    fn parts(&self) -> Vec<&[u8]> {
        self.0.parts().map(str::as_bytes).collect()
    }
}
