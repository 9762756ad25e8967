package dev.spillway.engine.json;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.spillway.engine.json.RecordShape.Step;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;

/**
 * Generates a hidden class that runs the steps of a {@link RecordShape} without a loop. The input's
 * text enters the class only as numeric constants. See journal/json-decoder.md for the gain.
 */
final class ShapeCompiler {
  /** C2 stops inlining in a longer method. */
  private static final int STEPS_PER_METHOD = 8;

  private static final ClassDesc SUPERCLASS = ClassDesc.of(ShapeDecoder.class.getName());
  private static final ClassDesc CLASS = ClassDesc.of(ShapeDecoder.class.getName() + "Impl");
  private static final ClassDesc OPERATIONS = ClassDesc.of(ShapeOperations.class.getName());
  private static final ClassDesc BYTES = ClassDesc.of(Bytes.class.getName());
  private static final ClassDesc VECTOR = ClassDesc.of(ValueVector.class.getName());
  private static final MethodTypeDesc SCAN_TYPE =
      MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int);
  private static final MethodTypeDesc STORE_TYPE =
      SCAN_TYPE.insertParameterTypes(2, VECTOR, CD_int);
  private static final MethodTypeDesc DECODE_TYPE = SCAN_TYPE.insertParameterTypes(2, CD_int);

  // The parameters of ShapeDecoder.decode.
  private static final int BYTES_SLOT = 1;
  private static final int POSITION_SLOT = 2;
  private static final int ROW_SLOT = 3;

  private ShapeCompiler() {}

  static ShapeDecoder compile(RecordShape shape) {
    List<Step> steps = shape.getSteps();
    byte[] classFile = ClassFile.of().build(CLASS, builder -> emitClass(builder, steps));
    try {
      Class<?> generated = MethodHandles.lookup().defineHiddenClass(classFile, true).lookupClass();
      var decoder = generated.asSubclass(ShapeDecoder.class).getDeclaredConstructor().newInstance();
      decoder.vectorByStep = steps.stream().map(step -> step.vector).toArray(ValueVector[]::new);
      return decoder;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load the generated JSON decoder", e);
    }
  }

  private static void emitClass(ClassBuilder builder, List<Step> steps) {
    builder.withSuperclass(SUPERCLASS).withFlags(ClassFile.ACC_FINAL);
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        0,
        code -> code.aload(0).invokespecial(SUPERCLASS, INIT_NAME, MTD_void).return_());
    for (int index = 0; index < steps.size(); index += STEPS_PER_METHOD) {
      int firstIndex = index;
      builder.withMethodBody(
          getMethodName(index), DECODE_TYPE, 0, code -> emitMethod(code, steps, firstIndex));
    }
  }

  private static String getMethodName(int firstIndex) {
    return firstIndex == 0 ? "decode" : "decodeFromStep" + firstIndex;
  }

  /** Emits the steps from {@code firstIndex}, and a call of the method with the following ones. */
  private static void emitMethod(CodeBuilder code, List<Step> steps, int firstIndex) {
    Label mismatch = code.newLabel();
    int endIndex = Math.min(firstIndex + STEPS_PER_METHOD, steps.size());
    for (int index = firstIndex; index < endIndex; index++) {
      emitLiteral(code, steps.get(index).literal, mismatch);
      emitOperation(code, steps.get(index), index);
      code.dup().istore(POSITION_SLOT).iflt(mismatch);
    }
    if (endIndex < steps.size()) {
      code.aload(0).aload(BYTES_SLOT).iload(POSITION_SLOT).iload(ROW_SLOT);
      code.invokevirtual(CLASS, getMethodName(endIndex), DECODE_TYPE);
    } else {
      code.iload(POSITION_SLOT);
    }
    code.ireturn().labelBinding(mismatch).loadConstant(ShapeDecoder.MISMATCH).ireturn();
  }

  /** Compares word by word, so nothing is read after the word with the record's terminator. */
  private static void emitLiteral(CodeBuilder code, byte[] literal, Label mismatch) {
    byte[] padded = Arrays.copyOf(literal, literal.length + Long.BYTES);
    for (int index = 0; index < literal.length; index += Long.BYTES) {
      // The last word overlaps its predecessor, so that only a short literal needs a mask.
      int offset = Math.clamp(literal.length - Long.BYTES, 0, index);
      code.aload(BYTES_SLOT).iload(POSITION_SLOT).loadConstant(offset).iadd();
      code.invokestatic(BYTES, "getWord", SCAN_TYPE.changeReturnType(CD_long));
      code.loadConstant(Bytes.getMask(literal.length)).land();
      code.loadConstant(Bytes.getWord(padded, offset)).lcmp().ifne(mismatch);
    }
    code.iinc(POSITION_SLOT, literal.length);
  }

  private static void emitOperation(CodeBuilder code, Step step, int stepIndex) {
    code.aload(BYTES_SLOT).iload(POSITION_SLOT);
    if (step.vector != null) {
      code.aload(0).getfield(SUPERCLASS, "vectorByStep", VECTOR.arrayType());
      code.loadConstant(stepIndex).aaload().iload(ROW_SLOT);
    }
    code.invokestatic(OPERATIONS, step.operation, step.vector == null ? SCAN_TYPE : STORE_TYPE);
  }
}
