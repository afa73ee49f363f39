#include "proving/prover_probe.hpp"

namespace proofledger {

void ProverProbe::start(Height height) {
  if (task_) return;
  task_ = context_.provers.create_task();
  start_time_ = context_.holder.get_time();
  const SegmentRange range{height, 0, std::min(context_.get_block(height).descriptor.transaction_count, 1U)};
  context_.pipeline.build_witness(range, [this, task = *task_](SegmentWitness witness) {
    if (task_ != task) return;
    context_.provers.submit_job(task, std::move(witness), 1,
                                [this](const Result<Proof>&) { answer_time_ = context_.holder.get_time(); });
  });
}

void ProverProbe::reset() {
  if (task_) context_.provers.cancel_task(*task_);
  task_.reset();
  answer_time_.reset();
}

}  // namespace proofledger
