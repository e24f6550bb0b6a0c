//! Direct access to the state of a Mersenne Twister of `random` or NumPy.
//!
//! Every task is given a stream of its own, though most never draw. `random.seed` takes about 5 µs, and
//! NumPy's about 11, which together would nearly double the cost of an empty task.
#![allow(unsafe_code)]

use pyo3::exceptions::PyTypeError;
use pyo3::ffi;
use pyo3::prelude::*;

const WORD_COUNT: usize = 624;

/// The position of a twister that must refill its words before the next draw, as a newly seeded one must.
const AT_END: u32 = WORD_COUNT as u32;

/// The words and the position, in the order in which the library keeps them.
type State = [u32; WORD_COUNT + 1];

#[pyclass(module = "tenure._native")]
pub struct Twister {
    /// It keeps the state's memory alive.
    _generator: Py<PyAny>,
    address: usize,
    position_at: usize,
    first_word_at: usize,
    /// The position and the last two words at the start. A draw moves the first, and a refill the others.
    mark: [u32; 3],
}

#[pymethods]
impl Twister {
    /// For a `random.Random`, whose object has the position and then the words.
    #[staticmethod]
    fn of_python(generator: Bound<'_, PyAny>) -> PyResult<Self> {
        let base = generator.py().import("_random")?.getattr("Random")?;
        let header_size = generator.py().get_type::<PyAny>().getattr("__basicsize__")?.extract::<usize>()?;
        let size = base.getattr("__basicsize__")?.extract::<usize>()?;
        let has_known_layout = size == (header_size + size_of::<State>()).next_multiple_of(8);
        if !has_known_layout || !generator.get_type().is_subclass(&base)? {
            return Err(PyTypeError::new_err(
                "This is not a random.Random with the layout that tenure knows.",
            ));
        }
        let address = generator.as_ptr().expose_provenance() + header_size;
        Ok(Self::new(generator, address, 0, 1))
    }

    /// For a `numpy.random.MT19937`, whose C interface points to the words and then the position.
    #[staticmethod]
    fn of_numpy(generator: Bound<'_, PyAny>) -> PyResult<Self> {
        let py = generator.py();
        if !generator.get_type().is_subclass(&py.import("numpy.random._mt19937")?.getattr("MT19937")?)? {
            return Err(PyTypeError::new_err("This is not a numpy.random.MT19937."));
        }
        let capsule = generator.getattr("capsule")?;
        // SAFETY: the call checks that this is a capsule of that name, and gives null otherwise.
        let interface = unsafe { ffi::PyCapsule_GetPointer(capsule.as_ptr(), c"BitGenerator".as_ptr()) };
        if interface.is_null() {
            return Err(PyErr::fetch(py));
        }
        // SAFETY: NumPy documents that the capsule has a `bitgen_t`, whose first field points to the state.
        let address = unsafe { interface.cast::<*mut State>().read() }.expose_provenance();
        Ok(Self::new(generator, address, WORD_COUNT, 0))
    }

    /// Starts the stream that this seed stands for.
    pub fn start(&mut self, seed: u64) {
        let (position_at, first_word_at) = (self.position_at, self.first_word_at);
        let state = self.state();
        // The seed is mixed first, so that neighbouring seeds do not give shifted copies of one series.
        let mut counter = mix(seed);
        for pair in state[first_word_at..][..WORD_COUNT].chunks_exact_mut(2) {
            counter = counter.wrapping_add(0x9E37_79B9_7F4A_7C15);
            let bits = mix(counter);
            pair.copy_from_slice(&[bits as u32, (bits >> 32) as u32]);
        }
        state[position_at] = AT_END;
        self.mark = self.place();
    }

    /// Whether it has been drawn from since the stream was started.
    pub fn has_moved(&mut self) -> bool {
        self.place() != self.mark
    }

    /// The position and the last two words. Any draw or seed changes them.
    fn place(&mut self) -> [u32; 3] {
        let (position_at, last_at) = (self.position_at, self.first_word_at + WORD_COUNT - 1);
        let state = self.state();
        [state[position_at], state[last_at - 1], state[last_at]]
    }
}

impl Twister {
    fn new(generator: Bound<'_, PyAny>, address: usize, position_at: usize, first_word_at: usize) -> Self {
        let mut twister =
            Self { _generator: generator.unbind(), address, position_at, first_word_at, mark: [0; 3] };
        twister.mark = twister.place();
        twister
    }

    fn state(&mut self) -> &mut State {
        // SAFETY: the constructors have checked the generator's class, and `_generator` keeps it alive. The GIL
        // excludes Python's draws. NumPy draws without it, so the caller holds that generator's lock to write.
        unsafe { &mut *std::ptr::with_exposed_provenance_mut(self.address) }
    }
}

/// The output function of SplitMix64, which is the usual way to spread a seed over a larger state.
fn mix(bits: u64) -> u64 {
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}
